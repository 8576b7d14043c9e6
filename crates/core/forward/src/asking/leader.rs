//! Sends deciding work to its key's leader, or to the next home that is in reach. It then goes as any request to that replica.

use std::time::Duration;

use super::peers::{Destinations, HERE};
use super::route::Own;
use super::routes::{Routes, Way};
use super::session::Request;
use super::standing::Standing;
use crate::{Failure, Work, succession_at};

/// The least time between two tries of deciding work that a home keeps sending back.
const RESEND_PAUSE: Duration = Duration::from_millis(5);

impl Routes {
    /// The way of a request that would otherwise take this one.
    #[inline]
    pub(super) fn way_to_leader<W: Work>(
        &self,
        request: &mut Request<W>,
        (way, indexes): (Way, &[usize]),
        peers: &mut Destinations<W>,
        now: Duration,
    ) -> Way {
        let work = &mut request.job.work;
        let (Some(position), Some(map), Way::Usual(_) | Way::Detour(_)) = (work.decided_at(), &self.map, &way) else {
            return way;
        };
        if request.has_come_back && now < request.led_at + RESEND_PAUSE {
            return Way::Awaited(Failure::Behind);
        }
        request.led_at = now;
        let routes = || indexes.iter().map(|index| &self.list[*index]);
        let patience = peers.config.leader_wait();
        let is_patient = request.may_wait && now < request.made_at + patience;
        let is_held = peers.is_field && routes().all(|route| route.own != Own::Nothing);
        for home in succession_at(map, position).into_iter().filter(|_| !is_held) {
            let peer = peers.index_of(home);
            let has_all = routes().all(|route| match peer {
                HERE => route.own != Own::Nothing,
                _ => route.is_active_home(peer),
            });
            if !has_all || peers.standing(peer) == Standing::Unwritable {
                work.waive_leader();
                continue;
            }
            if matches!(peers.standing(peer), Standing::Stopping | Standing::Left)
                || (peer == HERE && peers.condition.is_stopping)
            {
                continue;
            }
            peers.want(peer, now);
            // One that has just started, or has a later map, is asked again until the patience runs out.
            let has_refused = routes().any(|route| {
                let is_recent = !is_patient || now < route.refused_at + peers.config.ask_interval;
                (peer == HERE && route.own != Own::Serves) || (is_recent && route.words.get(&peer) == Some(&false))
            });
            if !is_patient {
                work.waive_leader();
            }
            if peers.takes_requests(peer) && !has_refused {
                return if matches!(way, Way::Usual(server) if server == peer) { way } else { Way::Detour(peer) };
            }
            if is_patient && (peers.is_linked(peer) || peers.is_dialing(peer, now)) {
                return Way::Awaited(Failure::Behind);
            }
            // The next home may still reach it, and would send each request back.
            if peers[peer].want.is_some_and(|want| now >= want.dialing_until + patience) {
                work.waive_leader();
            }
        }
        work.waive_leader();
        way
    }
}
