//! The roll call before a cluster client's listing.
//!
//! Such a client adds up the leaders' replies, and leaves out one that is gone from its next list. A dead leader's hash slots go to
//! cells that may have replied already. So no cell replies for its own until every other leader that it names has answered.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use cellmesh_crdt::CellId;
use itertools::Itertools;
use parking_lot::Mutex;

use super::{Layout, relay};
use crate::connection::Port;
use crate::forward::Job;
use crate::work::Work;

pub(crate) const LEADER_IS_SILENT: &str = "BEHIND another leader does not answer, so a listing could lack its keys";

/// How often a call looks for a new layout, and the pause after one that has failed.
const LOOK_GAP: Duration = Duration::from_millis(20);

/// The number of the layout in the last call that all have answered, and the uptime at which that began.
#[derive(Default)]
pub(crate) struct Roll(Mutex<Option<(u64, Duration)>>);

/// The questions of one call. It keeps no layout, since the next leader would wait for that.
pub(crate) struct Call(u64, Vec<Job>);

impl Roll {
    /// What is still to be asked for a request that came at this uptime.
    pub fn due(&self, layout: &Layout, own: &CellId, came_at: Duration) -> Option<Call> {
        if self.0.lock().is_some_and(|(number, at)| number == layout.number && at >= came_at) {
            return None;
        }
        let others = layout.leads.iter().filter(|lead| lead.leader.cell != *own).unique_by(|lead| &lead.leader.cell);
        let jobs = others.map(|it| Job::ask(Work::Agrees(it.hash_slots.clone()), it.leader.cell.clone())).collect_vec();
        (!jobs.is_empty()).then_some(Call(layout.number, jobs))
    }
}

impl Call {
    /// It ends early if the layout changes.
    pub async fn run(self, port: &Port) {
        let (Self(number, jobs), leaders, began_at) = (self, &port.service.executor.leaders, port.now().uptime);
        let mut call = pin!(relay::run_all(port, jobs, None));
        while leaders.layout.load().number == number {
            let mut look = pin!(port.sleep(LOOK_GAP));
            let answers = poll_fn(|context| match call.as_mut().poll(context) {
                Poll::Pending => look.as_mut().poll(context).map(|()| None),
                answers => answers.map(Some),
            });
            match answers.await {
                None => {}
                Some(answers) if answers.iter().all(Result::is_ok) => {
                    let last = &mut *leaders.roll.0.lock();
                    return *last = Some((number, began_at)).max(*last);
                }
                Some(_) => return port.sleep(LOOK_GAP).await,
            }
        }
    }
}
