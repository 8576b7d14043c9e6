//! Ends the requests of a session that has waited long enough, or whose client has hung up.

use std::time::Duration;

use cellmesh_crdt::Now;

use super::router::{Request, Router, SessionId};
use super::{Failure, Ticket};

impl Failure {
    pub fn late() -> Self {
        Self::Refused("BEHIND what this request needs from another cell did not come in time".into())
    }
}

impl Router {
    /// Fails the parts of the session's next reply, and those that it sent before that uptime.
    pub(super) fn expire(&mut self, session: SessionId, head: Option<u64>, made_by: Duration, now: Now) {
        let is_head = |request: &Request| match request.ticket {
            Ticket::Reply(number, _) => head == Some(number),
            Ticket::Task(..) => head.is_none(),
        };
        let is_due = |request: &Request| request.session == session && (request.made_at <= made_by || is_head(request));
        self.fail_unsent(|request| request.session == session && is_head(request), now);
        let links = self.peers.iter_mut().filter_map(|peer| peer.link.as_mut());
        for request in Vec::from_iter(links.flat_map(|link| link.give_up_on(is_due))) {
            self.land(&request);
            self.time_out(&request, if request.job.is_write { Failure::Uncertain } else { Failure::late() }, now);
        }
        self.advance_all(now);
    }

    /// Sees to it that none of the session's requests starts that is waiting now, here or at a home.
    pub(super) fn withdraw(&mut self, session: SessionId, now: Now) {
        let is_own = |request: &Request| request.session == session;
        self.fail_unsent(is_own, now);
        self.peers.iter_mut().filter_map(|peer| peer.link.as_mut()).for_each(|link| link.withdraw(is_own));
        self.advance_all(now);
    }

    fn fail_unsent(&mut self, is_due: impl Fn(&Request) -> bool, now: Now) {
        let mut due = Vec::from_iter(self.direct.extract_if(.., |request| is_due(request)));
        due.extend(self.spanning.extract_if(.., |_, request| is_due(request)).map(|(_, request)| request));
        for route in &mut self.routes {
            due.extend(route.parked.extract_if(.., |_, request| is_due(request)).map(|(_, request)| request));
        }
        for request in due {
            self.sessions.entry(request.session).and_modify(|session| _ = session.spanning.remove(&request.order));
            let indexes = self.routes_of(&request.job);
            for index in &indexes {
                self.routes[*index].wish.take_if(|wish| wish.order == request.order);
            }
            let failure = indexes.first().map_or(Failure::NoReplica, |index| self.patience(*index, now).1);
            self.time_out(&request, if failure == Failure::Behind { Failure::late() } else { failure }, now);
        }
    }
}
