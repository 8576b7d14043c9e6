//! Chooses the home that deciding work is sent to: the first in its key's succession that can take it. It then goes as any request to that replica.
//!
//! A wrong choice only costs time, since a home runs such work under a lease or sends it back.
//! Work that passes a slow home, or has no time left to be sent back, *insists*: its home then takes the lease.

use std::time::Duration;

use super::peers::{Destinations, HERE};
use super::route::Own;
use super::routes::{Routes, Way, is_one_tag};
use super::session::Request;
use super::standing::Standing;
use crate::{Failure, Job, Work, succession_at};

/// The least time between two tries of deciding work that a home keeps sending back. It grows while its session gets no answer.
const RESEND_PAUSE: Duration = Duration::from_millis(5);
/// A connection waits a little longer than this past a request's time for an answer that is under way.
const ANSWER_GRACE: Duration = Duration::from_millis(200);

impl Routes {
    /// The way of a request that would otherwise take this one.
    #[inline]
    pub(super) fn way_to_leader<W: Work>(
        &mut self,
        (request, answered_at, wait_max): (&mut Request<W>, Duration, Duration),
        (way, indexes): (Way, &[usize]),
        peers: &mut Destinations<W>,
        now: Duration,
    ) -> Way {
        let (Some(position), Way::Usual(usual) | Way::Detour(usual)) = (request.job.work.decided_at(), &way) else {
            return way;
        };
        // A field cell that has come to hold the keys decides by itself.
        let Some(map) = self.map.clone().filter(|_| !peers.is_field || *usual != HERE) else { return way };
        if request.has_come_back {
            let pause = (now.saturating_sub(request.made_at.max(answered_at)) / 8)
                .min(peers.config.ask_interval)
                .max(RESEND_PAUSE);
            if now < request.sent_at + pause {
                return Way::Awaited(Failure::Behind);
            }
        }
        let is_patient = request.may_wait && now < request.made_at + peers.config.leader_wait();
        // At a depot, work that only appends waits for no dial. If that home is alive and leads, the next sends it back.
        let (mut chosen, mut slow, mut last_resort, mut awaited) = (None, None, None, None);
        let (mut has_common_home, mut has_passed_unlinked) = (false, false);
        let succession = succession_at(&map, position);
        // Of two homes a decision needs both, and taking the lease from a slow one needs it several times more.
        let lag_borne = if succession.len() == 2 { peers.config.lag_borne() } else { Duration::ZERO };
        for home in succession {
            let (peer, routes) = (peers.index_of(home), || indexes.iter().map(|index| &self.list[*index]));
            let has_all = routes().all(|route| match peer {
                HERE => route.own != Own::Nothing,
                _ => route.is_active_home(peer),
            });
            // One that has just started, or has a later map, is soon asked again.
            let has_refused = routes().any(|route| {
                let is_recent = now < route.refused_at + peers.config.ask_interval * 2;
                (peer == HERE && route.own != Own::Serves) || (is_recent && route.words.get(&peer) == Some(&false))
            });
            let is_unfit = match peer {
                HERE => peers.condition.is_stopping || peers.targets.replica.health().is_err(),
                _ => peers.standing(peer) >= Standing::Stopping,
            };
            if request.has_come_back && peers.standing(peer) == Standing::Unwritable {
                // It may have room again, and the lease.
                self.check(indexes[0], peers, now);
            }
            has_common_home |= has_all;
            if has_all {
                peers.seek(peer, now);
                let takes_it = peers.takes_requests(peer) && !has_refused;
                let is_slow = match peer {
                    HERE => peers.condition.lag > lag_borne && peers.is_slower_than_others(),
                    _ => {
                        peers.standing(peer) == Standing::Slow
                            && peers[peer].link.iter().any(|it| it.health.lag > lag_borne)
                    }
                };
                if takes_it && !is_unfit && is_slow {
                    slow = slow.or(Some(peer));
                } else if takes_it && !is_unfit {
                    chosen = Some(peer);
                    break;
                } else if takes_it {
                    last_resort = last_resort.or(Some(peer));
                } else if peers.takes_requests(peer) {
                    awaited = Some(Failure::Loading);
                } else if peers.is_dialing(peer, now)
                    && is_patient
                    && (peers.is_field || !request.job.work.only_appends())
                {
                    return Way::Awaited(Failure::Behind);
                } else if peers.may_link_soon(peer, now) {
                    awaited = awaited.or(Some(Failure::NoReplica));
                }
                has_passed_unlinked |= !peers.is_linked(peer);
            }
        }
        // The routes may still share a server that is no longer a home of them all.
        if !has_common_home && indexes.len() > 1 {
            return self.detour(&request.job.positions, indexes, peers, now);
        }
        let Some(peer) = chosen.or(slow).or(last_resort) else {
            return awaited.map_or(Way::None(Failure::NoReplica), Way::Awaited);
        };
        // A refusal is still true now. Sent, it would run and its answer would come too late.
        let time_needed = peers[peer].link.as_ref().map_or(Duration::ZERO, |link| match peers.is_field {
            true => link.facts.round_trip.min(link.greeting_time).saturating_sub(ANSWER_GRACE),
            // Where depots are far apart, the leader's copy takes as long again.
            false => link.facts.round_trip,
        });
        let due_at = request.due_at.max(answered_at + wait_max);
        if peer != HERE && now >= request.made_at + peers.config.leader_wait() && now + time_needed > due_at {
            return Way::None(Failure::Behind);
        }
        // On a long link no time is left to be sent back once more.
        let last_try = if request.has_come_back { now.saturating_sub(request.sent_at) } else { Duration::ZERO };
        let is_last_try = !is_patient || now + last_try >= request.made_at + peers.config.leader_wait();
        let is_unwelcome = is_last_try && (request.has_come_back || has_passed_unlinked);
        request.job.work.set_insisting(is_unwelcome || slow.is_some_and(|it| it != peer));
        let Job { work, positions, .. } = &request.job;
        let is_on_one_tag = is_one_tag(positions) && work.further_reach().is_none_or(<[_]>::is_empty);
        match way {
            Way::Usual(server) if server == peer => way,
            Way::Usual(_) if is_on_one_tag => Way::Led(peer),
            _ => Way::Detour(peer),
        }
    }
}
