//! The protocols of this release. A protocol names all that cells store and send.
//!
//! A release speaks its own and that of the release before, and keeps to the earlier one until an operator has finished the
//! upgrade. See "Changing a format" in `docs/upgrades.md`.

use crate::planted;

/// The earliest that it speaks.
pub const OLDEST: u8 = V8;
/// That of release 0.7.
pub const V7: u8 = 7;
/// That of release 0.8.
pub const V8: u8 = 8;
/// That of release 0.9. What it has brought waits for this number.
pub const V9: u8 = 9;
const LATEST: u8 = V9;

/// Its own.
pub fn latest() -> u8 {
    LATEST + u8::from(planted::is_next_release())
}
