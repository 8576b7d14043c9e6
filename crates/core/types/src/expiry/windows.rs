//! The counts that a longer life may have brought back without need.
//!
//! A lapse tells only its last window from all the earlier ones. A life that began within those keeps them all, since no
//! bounded record can say which had ended before. See `journal/bugs/tvalues-3-all-windows-come-back.md`.

use cellmesh_crdt::{Dot, Key};

use super::life::Life;
use super::stretches::Stretches;

/// Tells the writes that show only because they may have been made after a longer life began.
pub(crate) fn kept_in_doubt(key: &mut dyn Key) -> impl Fn(Dot) -> bool + use<> {
    let (expiry, clock_ms) = (super::read(key), key.clock_ms());
    let mut doubted = Stretches::default();
    for lapse in &expiry.lapses {
        let is_about_it = |life: &Life| life.record.held.without(&life.past.writes).meets(&lapse.record.held);
        let lives = || expiry.running_lives(clock_ms);
        if lives().any(|life| life.began_ms <= lapse.earlier_ended_ms) && !lives().any(is_about_it) {
            doubted = doubted.with(&lapse.earlier);
        }
    }
    let doubted = doubted.without(&expiry.ended(clock_ms));
    move |dot| doubted.has(dot)
}
