//! Holds what this crate sends against its saved samples.

use cellmesh_samples::Samples;

use crate::{Limit, Settings};

#[test]
fn the_wire_agrees_with_its_saved_samples() {
    let mut settings = Settings::default();
    settings.set_finished_protocol(6, 1);
    settings.set_flush_switch(false, 2);
    settings.set_oldest_key(&"ship".into(), 3, 4);
    for limit in [Limit::Rate, Limit::Daily, Limit::MinPriority, Limit::Knowledge] {
        settings.set_limit(&"ship".into(), limit, Some(5), 6);
    }
    Samples::default().exact("settings", postcard::to_stdvec(&settings).unwrap()).check("map");
}
