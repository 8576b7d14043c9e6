//! What supervisors and load balancers ask. Neither path needs a password.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;

use super::Site;

/// By then the peers of a cell whose links have had no turn have given it up.
const LINKS_STAND_AFTER: Duration = Duration::from_secs(5);

/// A dark cell is healthy: it is doing its job, and restarting it would not bring its link back.
pub(super) async fn health(State(site): State<Arc<Site>>) -> (StatusCode, String) {
    answer(site.disk_trouble().or_else(|| site.reason_not_to_serve()).or_else(|| site.slowness()))
}

/// All depots may fill up or slow down together, and still serve reads and deletions. So that counts only while another is better.
pub(super) async fn ready(State(site): State<Arc<Site>>) -> (StatusCode, String) {
    let trouble = site.disk_trouble().or_else(|| site.slowness());
    answer(site.reason_not_to_serve().or(trouble.filter(|_| site.is_another_depot_well())))
}

fn answer(problem: Option<String>) -> (StatusCode, String) {
    problem.map_or((StatusCode::OK, "ok\n".into()), |problem| (StatusCode::SERVICE_UNAVAILABLE, problem + "\n"))
}

impl Site {
    fn disk_trouble(&self) -> Option<String> {
        let replica = self.storage.replica();
        let damage =
            || (!replica.damaged().is_empty()).then(|| "damaged data is being refilled from other cells".into());
        replica.health().err().map(|refusal| refusal.to_string()).or_else(damage)
    }

    fn reason_not_to_serve(&self) -> Option<String> {
        let view = self.view.borrow().clone();
        let reason = match () {
            () if view.map.is_none() => "this cell has not heard the map yet",
            () if !view.loading.is_empty() => "this cell is checking its data against other cells",
            () if self.service.is_stopping() => "this cell is stopping",
            () if self.network.unread_time() >= LINKS_STAND_AFTER => "this cell's links stand still",
            () => return None,
        };
        Some(reason.into())
    }

    fn slowness(&self) -> Option<String> {
        self.service.is_slow().then(|| "this cell is slow: its disk or processor keeps holding up requests".into())
    }

    /// Nothing stands in for a field cell.
    fn is_another_depot_well(&self) -> bool {
        let (view, fleet) = (self.view.borrow().clone(), self.fleet.borrow().clone());
        let is_depot = |name| view.map.as_ref().and_then(|map| map.cell(name)).is_some_and(|cell| cell.takes_slots());
        let is_well = |name| fleet.cells.get(name).is_some_and(|it| !it.is_unwritable && !it.is_slow);
        self.network.identity().tier == cellmesh_crdt::Tier::Core
            && view.linked.iter().any(|name| is_depot(name) && is_well(name))
    }
}
