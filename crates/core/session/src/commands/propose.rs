//! Has the voters make an operator's change. `RETIRE` and `ADMIT` also take a name whose cell has never joined.

use std::sync::Arc;

use cellmesh_crdt::CellId;
use cellmesh_map::{Cell, Change, Refusal};
use cellmesh_mesh::ProposalError;
use cellmesh_resp::Reply;

use super::mesh::refusal_of;
use crate::work::Executor;

pub(crate) async fn propose(executor: Arc<Executor>, change: Change) -> Reply {
    let is_unjoined =
        |name: &CellId| executor.view.load().map.as_ref().and_then(|map| map.cell(name)).is_some_and(Cell::is_unjoined);
    let mut outcome = executor.host.propose(change.clone()).await;
    // Only the voters can say that the map lacks a name.
    if let Err(error @ ProposalError::Refused(Refusal::NoSuchCell(name))) = &outcome
        && name.is_well_formed()
    {
        match change {
            Change::RetireByForce(_) => outcome = executor.host.propose(Change::retire_unjoined(name)).await,
            Change::Retire(_) => {
                return Reply::error(format!("ERR {error}; to shut out one that has never started, add FORCE"));
            }
            _ => {}
        }
    }
    match (outcome, &change) {
        (Err(error), _) => Reply::error(refusal_of(&error)),
        (Ok(()), Change::RetireByForce(name)) if is_unjoined(name) => {
            Reply::status("OK no cell of that name has joined")
        }
        (Ok(()), _) => Reply::OK,
    }
}
