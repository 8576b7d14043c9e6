//! Ends a Lua script that has waited for so long that its reply would come too late.
//!
//! It is undone while its client can still be told that it has not run. Otherwise the client would get `UNCERTAIN`.
//! For the same reason a waiting pop does not start so late.

use std::ops::Range;
use std::time::Duration;

use cellmesh_crdt::Now;
use cellmesh_forward::{Asked, Failure, Inbox, Run, Work as _};

use crate::Config;
use crate::work::{Executor, Ran, Script, Stop, Work};

/// Whether it is a waiting pop whose answer could not wait for its copy. Its element would lose its turn, or be left in the target of a move, whereas after a refusal its cell asks again.
#[inline]
pub(super) fn would_outlast_its_wait(asked: &Asked<Work>, run: &Run<Work>, executor: &Executor, now: Now) -> bool {
    let time_left = Inbox::due_at(asked, run).saturating_sub(now.uptime);
    time_left < executor.config.forward.leader_wait()
        && run.work.decided_at().is_some_and(|at| run.work.is_waiting_pop() && time_left < executor.copy_time(at))
}

/// Runs work that arrived at the start of `time`, and is to be answered by its end.
#[inline]
pub(super) fn run(
    work: &Work,
    time: Range<Duration>,
    config: &Config,
    now: Now,
    run: impl FnOnce(&Work) -> Result<Ran, Stop>,
) -> Result<Ran, Stop> {
    let may_be_late = time.end < now.uptime + config.program_time_max && work.has_program();
    let Some(script) = work.script().filter(|script| may_be_late && !script.is_transaction) else { return run(work) };
    match run(&Work::Script(Script { ends_by: Some(time.end), ..script.clone() }.into())) {
        // One that came in good time is sent back instead, since other replies may have started its client's clock again.
        Err(Stop::Late) if time.end - time.start < config.program_time_max / 2 => Err(Failure::Busy.to_string().into()),
        outcome => outcome,
    }
}
