//! Holds a request back while the mesh fetches the stock that it lacks.

use std::collections::BTreeMap;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use cellmesh_crdt::{Blob, Now, Vector};
use cellmesh_forward::Run;
use cellmesh_mesh::Shortage;

use crate::Pending;
use crate::work::{Executor, Work};

/// What has come of a request's need for stock.
#[derive(PartialEq, Eq)]
pub(super) enum Supply {
    /// It lacks none that another cell could give.
    Enough,
    /// It did, and no longer does.
    Arrived,
    Coming,
    /// No more will come in time.
    Short,
}

enum Stage {
    Idle,
    Asking(Blob, Pending<Option<Vector>>),
    /// These writes have handed stock over, and are on their way.
    Arriving(Blob, Vector),
}

/// By the number of their request, each with the uptime at which it gives up.
#[derive(Default)]
pub(super) struct Fetches(BTreeMap<u64, (Stage, Duration)>);

impl Fetches {
    /// Notes that a request was refused as short. Stock may have come since, and it is then tried again.
    pub fn note_short(&mut self, run: &Run<Work>, executor: &Executor, now: Now) {
        if !self.0.contains_key(&run.number) && !executor.view.load().linked.is_empty() {
            self.begin(run.number, executor, now);
        }
    }

    fn begin(&mut self, number: u64, executor: &Executor, now: Now) {
        // The rest of the wait is for the answer to reach a client that is far away.
        let wait_max = executor.config.forward.wait_max;
        self.0.retain(|_, (_, until)| *until + wait_max > now.uptime);
        self.0.insert(number, (Stage::Idle, now.uptime + wait_max * 3 / 4));
    }

    pub fn poll(&mut self, run: &Run<Work>, reader: u64, executor: &Executor, waker: &Waker, now: Now) -> Supply {
        if !self.0.contains_key(&run.number) {
            if executor.lacking_stock(&run.work, now).is_none() {
                return Supply::Enough;
            }
            self.begin(run.number, executor, now);
        }
        let (stage, until) = self.0.get_mut(&run.number).expect("it has just been made");
        if !run.may_wait || now.uptime >= *until {
            return Supply::Short;
        }
        loop {
            *stage = match stage {
                Stage::Idle => {
                    let Some((key, need)) = executor.lacking_stock(&run.work, now) else { return Supply::Arrived };
                    Stage::Asking(key.clone(), executor.host.fetch_stock(Shortage { key, need, until: *until }))
                }
                Stage::Asking(key, answer) => match answer.as_mut().poll(&mut Context::from_waker(waker)) {
                    Poll::Pending => return Supply::Coming,
                    Poll::Ready(Some(grants)) => Stage::Arriving(key.clone(), grants),
                    Poll::Ready(None) => break,
                },
                Stage::Arriving(key, grants) => match executor.ahead.poll_cover(key, grants, reader, waker, now) {
                    Poll::Pending => return Supply::Coming,
                    Poll::Ready(()) => Stage::Idle,
                },
            };
        }
        (*stage, *until) = (Stage::Idle, now.uptime);
        Supply::Short
    }

    pub fn forget(&mut self, number: u64) {
        self.0.remove(&number);
    }
}
