//! One connection that reads many keys behind a backlog.

use std::time::Duration;

use cellmesh_ahead::Mode;

use crate::ahead::{FAR, HOME, SHIP, late_keys, returning_ship};
use crate::oversize::noise;

#[test]
fn a_pipeline_gets_its_keys_in_its_own_order_so_that_no_reply_is_late() {
    for cell in [HOME, FAR] {
        let keys = Vec::from_iter(late_keys().take(1500));
        let mut net = returning_ship(|net| {
            (0..).zip(&keys).for_each(|(index, key)| net.set(SHIP, key, &noise(index, 1000)));
        });
        let reader = (1, net.now);
        keys.iter().for_each(|key| _ = net.poll_read(cell, key, Mode::Strict, reader));
        for (index, key) in keys.iter().enumerate() {
            let since = net.now;
            while net.poll_read(cell, key, Mode::Strict, reader).is_pending() {
                net.tick();
                assert!(net.now - since < Duration::from_millis(2600), "read {index} at cell {cell} is refused");
            }
        }
    }
}
