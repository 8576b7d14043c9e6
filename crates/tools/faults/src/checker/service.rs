//! Requests are answered in time, and served when the cells that they need are in reach.
//!
//! These promises are about time, so a machine that runs out of CPU can break them too.

use std::time::Duration;

use super::{Checker, Promise};
use crate::history::{Event, Outcome, Source};

/// The longest wait for a reply, from the request or from the reply before it.
const REPLY_BOUND: Duration = Duration::from_secs(4);
/// This long after a home has died, its keys are served again.
pub const FAILOVER_BOUND: Duration = Duration::from_secs(2);
/// A connection that is about to close answers nothing that is sent this much later.
const CLOSING_BOUND: Duration = Duration::from_secs(1);

impl Checker<'_> {
    /// The promise that one request breaks, if any. `slack` is added to each time limit.
    pub fn check_service(&self, event: &Event, slack: Duration) -> Option<Promise> {
        let Source::Session { cell, opened, .. } = event.source else { return None };
        let is_refused = matches!(event.outcome, Outcome::Refused(_));
        let outlives = |(dead, period): &(usize, std::ops::Range<_>)| {
            let failed_over = period.start + FAILOVER_BOUND + slack;
            // A session that used the home's last writes cannot go on without going back, so it may be closed.
            let is_closed = event.is_broken || self.is_refused_and_closed(event, slack);
            let is_uncertain = event.outcome == Outcome::Uncertain;
            let is_failed = (is_refused || is_uncertain) && !(is_closed && opened < failed_over);
            // Only the dead home may know what became of a token.
            is_failed && !event.is_repeat && *dead != cell && failed_over <= event.sent && event.answered < period.end
        };
        let notices = |(avoided, period): &(usize, std::ops::Range<_>)| {
            let is_failed = is_refused || event.outcome == Outcome::Uncertain;
            let is_inside = period.contains(&event.sent) && period.contains(&event.answered);
            is_failed && is_inside && !event.is_repeat && *avoided != cell
        };
        if self.conditions.are_unknown || self.conditions.was_stopped(cell, event.sent..event.answered) {
            None
        } else if event.waited > REPLY_BOUND + slack {
            Some(Promise::RepliesComeInTime)
        } else if self.conditions.dead_homes.iter().any(outlives) {
            Some(Promise::PoolsOutliveAHome)
        } else if self.conditions.avoided_homes.iter().any(notices) {
            Some(Promise::StoppingAndSlowHomesFailNothing)
        } else {
            (is_refused && self.reaches_all(event)).then_some(Promise::MovesRefuseNothing)
        }
    }

    /// Whether it was refused for what its session had seen, or for its own uncertain write to the key, and that session then ended.
    fn is_refused_and_closed(&self, event: &Event, slack: Duration) -> bool {
        let goes_on = |later: &Event| {
            later.source == event.source && !later.is_broken && later.sent > event.answered + CLOSING_BOUND + slack
        };
        let says = |words| matches!(&event.outcome, Outcome::Refused(text) if text.contains(words));
        (says("all that this session has seen") || (says("this session's uncertain write") && event.follows_uncertain))
            && !self.events.iter().any(goes_on)
    }
}
