//! A link borrows from the replica's room before it reads or merges a large value, as a client's command does.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_replica::{Loan, Refusal, Replica};

use crate::spool::{Reserved, Spool};

/// A large value is in memory so many times while it is read and encoded, or decoded and merged.
const COPIES: usize = 5;
/// Clients may keep the room in use for ever. After this long a link goes ahead of them, but only one link at a time.
const WAIT_MAX: Duration = Duration::from_secs(10);

/// One half of a link.
pub(crate) struct Borrower {
    spool: Arc<Spool>,
    waits_since: Option<Duration>,
}

/// What it has borrowed for one poll.
pub(crate) struct LinkLoan<'a> {
    loan: Loan<'a>,
    /// There once the link has waited for long enough.
    spool: Option<Arc<Spool>>,
    precedence: Option<Reserved>,
    asked_at: Duration,
    /// None if the poll has met no large value.
    was_refused: Option<bool>,
}

impl Borrower {
    pub fn new(spool: Arc<Spool>) -> Self {
        Self { spool, waits_since: None }
    }

    /// An empty loan.
    pub fn loan<'a>(&self, replica: &'a Replica, now: Duration) -> LinkLoan<'a> {
        let asked_at = self.waits_since.unwrap_or(now);
        let spool = (now >= asked_at + WAIT_MAX).then(|| self.spool.clone());
        LinkLoan { loan: replica.loan(), spool, precedence: None, asked_at, was_refused: None }
    }

    pub fn end(&mut self, loan: LinkLoan) {
        if let Some(was_refused) = loan.was_refused {
            self.waits_since = was_refused.then_some(loan.asked_at);
        }
        drop(loan);
    }
}

impl LinkLoan<'_> {
    /// Makes it enough for a value of this weight, unless the link must wait.
    pub fn cover(&mut self, weight: usize) -> Result<(), Refusal> {
        self.was_refused = self.was_refused.or((weight > 0).then_some(false));
        let Err(refusal) = self.loan.grow_beside_replies(COPIES * weight) else { return Ok(()) };
        self.precedence = self.precedence.take().or_else(|| self.spool.as_ref()?.take_precedence());
        if self.precedence.is_none() {
            self.was_refused = Some(true);
            return Err(refusal);
        }
        self.loan.resize(COPIES * weight);
        Ok(())
    }
}
