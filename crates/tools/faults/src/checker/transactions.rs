//! A transaction shows whole at the cell that ran it, and in the end everywhere or nowhere.

use super::{Checker, Promise, Violation};
use crate::history::{Event, Outcome, Source};
use crate::keys::{Elements, each};

impl Checker<'_> {
    /// Compares this debit's record with that of its receipt. Both are only ever used together, in a transaction.
    pub fn check_pair(&self, receipt: &[Event]) -> Result<(), Violation> {
        let last_settling = |events: &[Event]| events.iter().rposition(|event| event.source == Source::AllReplicas);
        let settlings = last_settling(self.events).zip(last_settling(receipt));
        let transactions = self.events.iter().enumerate().filter_map(|(index, read)| {
            let is_with_it = |other: &Event| (other.source, other.sent) == (read.source, read.sent);
            Some((index, receipt.iter().position(is_with_it).filter(|_| read.source != Source::AllReplicas)?))
        });
        for (index, other) in transactions.chain(settlings) {
            let read = &self.events[index];
            let (Outcome::Read(one), Outcome::Read(other)) = (&read.outcome, &receipt[other].outcome) else { continue };
            let elements = (one.elements ^ other.elements) & self.must_be_whole(read);
            if elements != 0 {
                let detail = format!("its receipt differs in {:?}", each(elements).collect::<Vec<_>>());
                return Err(Violation { promise: Promise::TransactionsAreWhole, detail, event: index, elements });
            }
        }
        Ok(())
    }

    /// Another replica may show a part while it catches up, and keeps that part if the only whole one goes with a disk.
    fn must_be_whole(&self, read: &Event) -> Elements {
        let ran_with =
            |write: &Event| write.cell() == read.cell() && self.ran_at_its_cell(write) && self.ran_at_its_cell(read);
        let added = |is_meant: &dyn Fn(&Event) -> bool| {
            self.events.iter().filter(|write| is_meant(write)).fold(0, |all, write| all | write.action.adds())
        };
        added(&|write| read.source == Source::AllReplicas || ran_with(write)) & !added(&|write| self.may_be_lost(write))
    }
}
