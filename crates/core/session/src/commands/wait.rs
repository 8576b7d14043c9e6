//! `WAIT`: how many cells have this session's writes on their disks, besides those that saved them.
//!
//! A cell hears that from its own links. For replicas further away it asks the range's homes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{CellId, Knowledge, Now, Vector};
use cellmesh_resp::Reply;

use super::{error, integer};
use crate::connection::{Ending, Next, Port, Session, Unconfirmed};
use crate::forward::{Failure, Job};
use crate::work::Work;

const PAUSE_MAX: Duration = Duration::from_millis(500);

/// A session's writes by one cell in one map range.
struct Followed {
    writer: CellId,
    writes: Knowledge,
    homes: Vec<CellId>,
    holders: BTreeSet<CellId>,
}

impl Followed {
    fn copies(&self) -> usize {
        self.holders.iter().filter(|holder| **holder != self.writer).count()
    }
}

pub(super) fn wait(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let wanted = usize::try_from(integer(args[0])?).unwrap_or(0);
    let timeout_ms = u64::try_from(integer(args[1])?).map_err(|_| error("ERR timeout is negative"))?;
    let timeout = (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms));
    let unconfirmed = session.writes.with_fewer_copies_than(wanted.max(1));
    Ok(session.task(|port| follow(port, unconfirmed, wanted, timeout)))
}

async fn follow(
    port: Port,
    unconfirmed: Unconfirmed,
    wanted: usize,
    timeout: Option<Duration>,
) -> Result<Ending, Failure> {
    let (executor, started) = (&port.service.executor, port.now().uptime);
    let mut followed = by_range(&port, &unconfirmed);
    executor.host.hurry();
    loop {
        for piece in &mut followed {
            let (holders, lsn) = executor.holders(&piece.writes);
            let is_saved_here = lsn <= executor.replica.synced();
            piece.holders.extend(holders.into_iter().filter(|holder| is_saved_here || *holder != executor.cell));
        }
        let copies = followed.iter().map(Followed::copies).chain(unconfirmed.other_copies).min();
        let waited = port.now().uptime - started;
        let time_left = timeout.map(|timeout| timeout.saturating_sub(waited));
        match copies {
            // With no writes, every cell has them all.
            None => return Ok(Reply::count(executor.view.load().linked.len()).into()),
            Some(copies) if copies >= wanted || time_left == Some(Duration::ZERO) => return Ok(Ending::Copies(copies)),
            Some(_) => {}
        }
        let pause = (waited / 8).clamp(port.service.config.tick / 2, PAUSE_MAX);
        let is_own = |piece: &Followed| piece.writer == executor.cell;
        // The links of the cell that wrote usually tell all within its first pauses.
        if waited >= port.service.config.tick * 2 || !followed.iter().all(is_own) {
            ask_homes(&port, &mut followed, wanted, time_left).await;
        }
        if followed.iter().any(|piece| piece.copies() < wanted) {
            port.sleep(time_left.map_or(pause, |time_left| pause.min(time_left))).await;
        }
    }
}

fn by_range(port: &Port, unconfirmed: &Unconfirmed) -> Vec<Followed> {
    let view = port.service.executor.view.load();
    let mut followed = Vec::new();
    for written in &unconfirmed.writes {
        let span = written.hull.span();
        // The writer's entry rose only in the ranges that it wrote to, and no other cell can get further than it.
        let all_up_to_dot = vec![(span.clone(), Vector::from_iter([written.dot]))].into();
        let writes = port.service.router().answered_by(&written.writer, &span, &all_up_to_dot);
        // A token may be repeated at a cell that has given its range up.
        let writes = if writes == Knowledge::default() { all_up_to_dot } else { writes };
        for range in view.map.iter().flat_map(|map| map.ranges_in(written.hull)) {
            let writes = writes.within(&range.span());
            if writes.iter().next().is_some() {
                let homes = view.homes(range.stretch.start);
                followed.push(Followed { writer: written.writer.clone(), writes, homes, holders: BTreeSet::new() });
            }
        }
    }
    followed
}

/// Asks each home once about all the pieces that lack copies, and takes the answers that come in time.
async fn ask_homes(port: &Port, followed: &mut [Followed], wanted: usize, time_left: Option<Duration>) {
    let mut questions: BTreeMap<CellId, Vec<usize>> = BTreeMap::new();
    for (index, piece) in followed.iter().enumerate().filter(|(_, piece)| piece.copies() < wanted) {
        piece.homes.iter().for_each(|home| questions.entry(home.clone()).or_default().push(index));
    }
    let jobs = questions.iter().map(|(home, indexes)| {
        Job::ask(Work::Holders(indexes.iter().map(|index| followed[*index].writes.clone()).collect()), home.clone())
    });
    let outcomes = port.run_within(jobs.collect(), time_left).await;
    for (indexes, outcome) in questions.values().zip(outcomes) {
        let answers: Vec<Vec<CellId>> = outcome.and_then(|outcome| outcome.into_value().ok()).unwrap_or_default();
        indexes.iter().zip(answers).for_each(|(index, holders)| followed[*index].holders.extend(holders));
    }
}
