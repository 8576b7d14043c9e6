//! Holds what this crate sends against its saved samples.

use cellmesh_crdt::Position;
use cellmesh_samples::Samples;
use cellmesh_types::KeyCopy;

use crate::commands::far_homes;
use crate::notify;
use crate::wire::{
    Account, ChangesPage, Consent, Fate, Found, Grant, Held, Holding, Noticed, Page, Recalled, Rivalry, Walks, Work,
};

#[test]
fn the_wire_agrees_with_its_saved_samples() {
    // This gives the lists their room.
    cellmesh_forward::decode_metered::<()>(&vec![0; 1 << 20]);
    Samples::default()
        .message::<Work>("work")
        .message::<Recalled>("recalled")
        .message::<Page>("page")
        .message::<ChangesPage>("changes")
        .message::<Vec<KeyCopy>>("copies")
        .message::<Option<Position>>("median")
        .message::<Vec<Holding>>("holdings")
        .message::<crate::wire::FarQuestion>("far-homes")
        .message::<far_homes::Holders>("far-holders")
        .message::<Vec<Option<Consent>>>("consents")
        .message::<Vec<Noticed>>("noticed")
        .message::<cellmesh_replica::Carbon>("carbon")
        .message::<Vec<Option<Grant>>>("grants")
        .message::<Vec<Held>>("held")
        .message::<Rivalry>("rivalry")
        .message::<Vec<Fate>>("fates")
        .message::<Vec<crate::wire::Deletions>>("deletions")
        .message::<Option<Walks>>("walks")
        .message::<Found>("found")
        .message::<notify::wire::Message>("notification")
        .message::<Account>("account")
        .check("session");
}
