//! A write is not due much before its minute has passed, whichever cells have passed its date on.

use std::time::Duration;

use cellmesh_ahead::Mode;
use cellmesh_sim::SimLane;

use crate::ahead::{FAR, HOME, SHIP, late};
use crate::words::{answers_at_once, calm, seconds};

const WRITE_GAP: Duration = Duration::from_millis(500);

/// The new home lacks half a minute of the ship's writes, and the far one only the last.
#[test]
fn a_ships_first_word_to_a_new_home_makes_no_write_due_with_older_ones() {
    for earlier_count in 60..66 {
        let [key] = late();
        let mut net = calm(&key);
        let new_home = net.add_cell();
        net.connect(new_home, FAR);
        net.run(seconds(60));
        let held = [SimLane::SyncBulk, SimLane::Fetch];
        let until = net.now + seconds(1000);
        [(FAR, new_home), (new_home, FAR)].into_iter().for_each(|(from, to)| net.hold_back(from, to, &held, until));
        for _ in 0..earlier_count {
            net.set(SHIP, "earlier", b"1");
            net.run(WRITE_GAP);
        }
        net.cut(SHIP, HOME);
        net.connect(SHIP, new_home);
        net.hold_back(SHIP, new_home, &held, until);
        let wanted_at = net.now + seconds(2);
        net.hold_back(new_home, SHIP, &[SimLane::SyncControl], wanted_at);
        net.set(SHIP, &key, b"new");
        net.run(Duration::from_millis(53_300));
        assert!(answers_at_once(&net, FAR, &key, Mode::Merged), "after {earlier_count} earlier writes");
        net.run(seconds(3));
        assert!(!answers_at_once(&net, FAR, &key, Mode::Merged), "the key cannot have come");
    }
}
