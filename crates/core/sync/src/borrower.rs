//! A link borrows from the replica's room before it reads or merges a large value, as a client's command does.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_replica::{Loan, Refusal, Replica};

use crate::spool::{Reserved, Spool};

/// A large value is in memory so many times while it is read and encoded, or decoded and merged.
const COPIES: usize = 5;
/// Clients may keep the room in use for ever. After this long a link waits only for other links, until the room takes it again.
const WAIT_MAX: Duration = Duration::from_secs(3);

/// One half of a link.
pub(crate) struct Borrower {
    spool: Arc<Spool>,
    wait: Option<Wait>,
}

/// A run of the room's refusals, with the time and size of the last.
#[derive(Clone, Copy)]
struct Wait {
    since: Duration,
    refused_at: Duration,
    bytes: usize,
}

/// What it has borrowed for one poll.
pub(crate) struct LinkLoan<'a> {
    replica: &'a Replica,
    loan: Loan<'a>,
    spool: Arc<Spool>,
    /// Its parts of what all links have borrowed, and their sum.
    parts: Vec<Reserved>,
    bytes: usize,
    wait: Option<Wait>,
    now: Duration,
}

impl Borrower {
    pub fn new(spool: Arc<Spool>) -> Self {
        Self { spool, wait: None }
    }

    /// An empty loan.
    pub fn loan<'a>(&self, replica: &'a Replica, now: Duration) -> LinkLoan<'a> {
        let (loan, spool, wait) = (replica.loan(), self.spool.clone(), self.wait);
        LinkLoan { replica, loan, spool, parts: Vec::new(), bytes: 0, wait, now }
    }

    pub fn end(&mut self, LinkLoan { wait, .. }: LinkLoan) {
        self.wait = wait;
    }
}

impl LinkLoan<'_> {
    /// Makes it enough for a value of this weight, unless the link must wait.
    pub fn cover(&mut self, weight: usize) -> Result<(), Refusal> {
        let bytes = COPIES * weight;
        if bytes <= self.bytes {
            return Ok(());
        }
        let fits = self.loan.grow_beside_replies(bytes).is_ok();
        self.wait = match self.wait {
            wait if fits => wait.filter(|wait| wait.bytes > bytes),
            wait => {
                let since =
                    wait.filter(|wait| self.now < wait.refused_at + WAIT_MAX).map_or(self.now, |wait| wait.since);
                Some(Wait { since, refused_at: self.now, bytes })
            }
        };
        let is_overdue = self.wait.is_some_and(|wait| self.now >= wait.since + WAIT_MAX);
        let fits_beside =
            |others| fits || (is_overdue && (others == self.bytes || others + bytes <= self.replica.room_bytes()));
        self.parts.push(self.spool.note_loan(bytes - self.bytes, fits_beside).ok_or(Refusal::Busy)?);
        self.bytes = bytes;
        (!fits).then(|| self.loan.resize(bytes));
        Ok(())
    }
}
