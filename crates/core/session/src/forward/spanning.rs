//! Requests that need one cell for keys in several ranges: transactions, and writes such as `RENAME`.
//!
//! The ranges may have different servers. The oldest such request then moves them all to one cell that holds them,
//! by the same rules as any other change of server. One whose ranges have the same server waits for no other.

use cellmesh_crdt::{Now, probe};

use super::Failure;
use super::route::{Own, Server, Wish};
use super::router::{Request, Router};

impl Router {
    pub(super) fn place_spanning(&mut self, request: Request, indexes: &[usize], now: Now) {
        match self.shared_server(&request, indexes) {
            Some(server) => self.dispatch_spanning(request, server, now),
            None => self.park(request),
        }
    }

    fn dispatch_spanning(&mut self, request: Request, server: Server, now: Now) {
        let freshness = self.freshness(&request, server, now);
        self.dispatch(request, server, freshness, now);
    }

    pub(super) fn advance_spanning(&mut self, now: Now) {
        let mut is_oldest = true;
        for mut request in std::mem::take(&mut self.spanning).into_values() {
            let (indexes, order) = (self.routes_of(&request.job), request.order);
            let verdict = if self.awaits_turn(&mut request, now) {
                Ok(None)
            } else {
                match self.shared_server(&request, &indexes) {
                    None if is_oldest && !self.follows_parked(&request, &indexes) => {
                        self.gather_routes(&request, &indexes, now)
                    }
                    shared => Ok(shared),
                }
            };
            let Some(verdict) = verdict.transpose() else {
                is_oldest = false;
                self.spanning.insert(order, request);
                continue;
            };
            self.sessions.entry(request.session).and_modify(|session| _ = session.spanning.remove(&order));
            match verdict {
                Ok(server) => self.dispatch_spanning(request, server, now),
                Err(Failure::Behind) => self.time_out(&request, Failure::Behind, now),
                Err(failure) => self.fail(&request, failure),
            }
            for index in indexes {
                let route = &mut self.routes[index];
                let was_wished = route.wish.take_if(|wish| wish.order == order).is_some();
                if was_wished && route.own == Own::Serves && route.server() != Some(Server::Here) {
                    self.leave(index);
                }
                self.advance(index, now);
            }
        }
    }

    /// Whether an earlier request of its session waits on one of these routes.
    fn follows_parked(&self, request: &Request, indexes: &[usize]) -> bool {
        let mut earlier = indexes.iter().flat_map(|index| self.routes[*index].parked.range(..request.order));
        earlier.any(|(_, other)| other.session == request.session)
    }

    /// The server that all these routes are open on, if the request may go there now.
    fn shared_server(&self, request: &Request, indexes: &[usize]) -> Option<Server> {
        let server = self.routes[indexes[0]].server();
        let is_ready = |index: &usize| self.routes[*index].server() == server && self.is_current_for(request, *index);
        server.filter(|_| indexes.iter().all(is_ready) && !self.follows_parked(request, indexes))
    }

    /// Moves the routes to one server, and returns it once they are all open on it.
    fn gather_routes(&mut self, request: &Request, indexes: &[usize], now: Now) -> Result<Option<Server>, Failure> {
        let patience = indexes.iter().map(|index| self.patience(*index, now).0).max().unwrap_or_default();
        let has_waited = now.uptime >= request.clocks.for_server + patience.max(self.config.route_wait);
        if indexes.iter().any(|index| self.routes[*index].own == Own::Loading) && now.uptime < self.config.loading_wait
        {
            return Ok(None);
        }
        let Some(server) = self.common_server(indexes, now)? else { return Ok(None) };
        for &index in indexes {
            let route = &mut self.routes[index];
            route.wish = Some(Wish { server, order: request.order });
            if !has_waited && route.server().is_some_and(|present| present != server) {
                probe!("session: a transaction moves a route");
                self.leave(index);
            }
            self.advance(index, now);
        }
        match self.shared_server(request, indexes) {
            None if has_waited => Err(Failure::Behind),
            shared => Ok(shared),
        }
    }

    /// The best cell in reach that holds all the ranges, or none while links are being dialed.
    fn common_server(&mut self, indexes: &[usize], now: Now) -> Result<Option<Server>, Failure> {
        let routes = || indexes.iter().map(|index| &self.routes[*index]);
        let served = routes().filter(|route| route.own == Own::Serves).count();
        if served == indexes.len() {
            return Ok(Some(Server::Here));
        }
        // A range that has answered elsewhere waits for the link before it answers here again. A field cell's link
        // may be hours behind.
        if served > 0 && self.executor.is_field() {
            return Err(Failure::CrossSlot);
        }
        let is_home_of_all = |peer: &usize| {
            routes().all(|route| route.holders.iter().any(|at| at.peer == *peer && at.is_home && at.is_active))
        };
        let mut common: Vec<_> =
            self.routes[indexes[0]].holders.iter().map(|at| at.peer).filter(is_home_of_all).collect();
        if common.is_empty() {
            return Err(Failure::CrossSlot);
        }
        common.sort_by_cached_key(|peer| {
            let server = Some(Server::Peer(*peer));
            let has_refused = routes().any(|route| route.survey.sights.get(peer).is_some_and(|sight| !sight.serves));
            (has_refused, routes().filter(|route| route.wished().or(route.server()) != server).count())
        });
        if let Some(peer) = common.iter().find(|peer| self.peers[**peer].link.is_some()) {
            return Ok(Some(Server::Peer(*peer)));
        }
        common.iter().for_each(|peer| self.want(*peer, now));
        let is_dialing = common.iter().any(|peer| self.peers[*peer].is_dialing(now.uptime));
        if is_dialing { Ok(None) } else { Err(Failure::NoReplica) }
    }
}
