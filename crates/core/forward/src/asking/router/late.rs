//! What the router does about requests whose answers are late. This is what bounds a home's queue: all that has stood in it for
//! [`LATE`](crate::config::steering::LATE) is taken back, if another home would answer sooner. What has nowhere better to go stays, and so is not refused for this.
//!
//! | a session's late requests at one home | |
//! | --- | --- |
//! | only reads, within the [budget](crate::asking::pace::SecondTries) | They go to another home at once. |
//! | any others, if the session has rested | The home is asked to send back those that it has not started. A write that may have started goes nowhere else. |

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::planted::{self, Chore};
use cellmesh_crdt::probe;

use super::Router;
use crate::Work;
use crate::asking::link::Sent;
use crate::asking::peers::PeerIndex;
use crate::config::steering::{FACTOR, HELD_LONG, TICK};

impl<W: Work> Router<W> {
    /// Looks at every link, and notes when to do so again.
    pub(super) fn look_for_late(&mut self, now: Duration) {
        for peer in self.peers.linked() {
            let Some(late_at) = self.peers[peer].link.as_ref().and_then(|link| link.late_at()) else { continue };
            if late_at <= now {
                self.handle_late(peer, now);
            }
            self.peers.look_for_late_by(late_at.max(now + TICK));
        }
    }

    fn handle_late(&mut self, peer: PeerIndex, now: Duration) {
        let link = self.peers[peer].link.as_mut().expect("only a link in use is looked at");
        let due = link.pace.take_due(now.saturating_sub(link.lateness()), now);
        let link = self.peers[peer].link.as_ref().expect("it was just found");
        let (mut held, mut movable) = (BTreeSet::new(), BTreeMap::new());
        for request in due.iter().filter_map(|watched| link.watched(watched)) {
            planted::count_chore(Chore::Weighing);
            let waited = now - request.sent_at;
            // A home that is slow for all need not be holding it.
            if request.may_be_held && waited >= HELD_LONG + link.pace.last_usual() * FACTOR {
                held.extend(self.routes.of(&request.job.positions));
            }
            let Some(session) = self.sessions.get(request.session) else { continue };
            // One that keeps coming back waits longer each time, so that it ends somewhere.
            let may_move = request.is_steerable
                && request.may_wait
                && !movable.contains_key(&request.session)
                && waited >= request.sent_at - request.made_at.min(request.sent_at);
            // Its range may have been split since it left.
            let [index] = self.routes.of(&request.job.positions)[..] else { continue };
            let (read_count, may_stall) = (session.flight.only_reads_at(peer), session.may_stall(now));
            if may_move
                && (may_stall || read_count.is_some())
                && self.routes.list[index].best(request, waited, &self.peers, now).is_some_and(|best| best != peer)
            {
                movable.insert(request.session, (read_count, may_stall));
            }
        }
        // All of a session's go together, so that those on one key keep their order.
        let mut readers = BTreeSet::new();
        for (session, (read_count, may_stall)) in movable {
            if read_count.is_some_and(|count| self.peers.second_tries.spend(count)) {
                probe!("session: a late read goes to a second home");
                readers.insert(session);
            }
            if may_stall || readers.contains(&session) {
                self.sessions.withdraw_from(session, peer, &mut self.peers);
            }
        }
        if !readers.is_empty() {
            let is_chosen = |sent: &Sent<W>| matches!(sent, Sent::Request(it) if !it.is_question() && readers.contains(&it.session));
            for read in self.peers.abandon(peer, is_chosen, now) {
                self.sessions.land(&read).expect("its session was just found").put_back(read);
            }
        }
        // A check that is under way may only be looking for a better server.
        for index in held {
            if now >= self.routes.list[index].reckoned_until {
                self.routes.list[index].reckoned_until = now + HELD_LONG;
                self.routes.reckon(index, &mut self.peers, now);
            }
        }
    }
}
