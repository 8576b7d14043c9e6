//! Where deciding work goes while the cluster may have cells of protocol 6. Delete this when that protocol is dropped.
//!
//! No lease guards such work once it has passed a running home. So all cells must turn from a home at the same event, and this one
//! chooses as those do: it stays with a leader that stops, and then waits for its link to end.

use std::time::Duration;

use cellmesh_crdt::CellId;

use crate::asking::peers::{Destinations, HERE};
use crate::asking::route::Own;
use crate::asking::routes::{Routes, Way};
use crate::asking::session::Request;
use crate::asking::standing::Standing;
use crate::{Failure, Work};

impl Routes {
    pub(super) fn way_in_upgrade<W: Work>(
        &self,
        (request, is_patient): (&mut Request<W>, bool),
        (way, indexes): (Way, &[usize]),
        succession: &[&CellId],
        peers: &mut Destinations<W>,
        now: Duration,
    ) -> Way {
        let routes = || indexes.iter().map(|index| &self.list[*index]);
        request.must_run_there = !is_patient;
        for home in succession {
            let peer = peers.index_of(home);
            let has_all = routes().all(|route| match peer {
                HERE => route.own != Own::Nothing,
                _ => route.is_active_home(peer),
            });
            if !has_all || peers.standing(peer) == Standing::Unwritable {
                request.must_run_there = true;
                continue;
            }
            peers.seek(peer, now);
            // One that has just started, or has a later map, is asked again until the patience runs out.
            let has_refused = routes().any(|route| {
                let is_recent = !is_patient || now < route.refused_at + peers.config.ask_interval;
                (peer == HERE && route.own != Own::Serves) || (is_recent && route.words.get(&peer) == Some(&false))
            });
            if peers.takes_requests(peer) && !has_refused {
                return if matches!(way, Way::Usual(server) if server == peer) { way } else { Way::Detour(peer) };
            }
            if is_patient && (peers.is_linked(peer) || peers.is_dialing(peer, now)) {
                return Way::Awaited(Failure::Behind);
            }
            // The next home may still reach it, and would send each request back.
            let patience = peers.config.leader_wait();
            request.must_run_there |= peers[peer].want.is_some_and(|want| now >= want.dialing_until + patience);
        }
        request.must_run_there = true;
        way
    }
}
