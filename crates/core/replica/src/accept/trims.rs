//! Has the data types thin out the [counts](cellmesh_crdt::COUNTS) on which a merge has left many concurrent versions.

use cellmesh_crdt::{Blob, Key, KeyDelta, Now};

use crate::{Access, Replica};

/// Removes versions from the unit of this name, and changes no answer.
pub type Trim = fn(&mut dyn Key, &[u8]);

/// Units by their keys and names.
pub(super) type Crowded = Vec<(Blob, Blob)>;

/// The units that are crowded, as a merge has logged them.
pub(super) fn crowded_in(touched: &KeyDelta) -> impl Iterator<Item = (Blob, Blob)> {
    touched.units.iter().filter(|unit| unit.has_crowded_count()).map(|unit| (touched.key.clone(), unit.name.clone()))
}

impl Replica {
    /// Says how crowded units are trimmed. Only a home does that, and its holders get the result.
    pub fn trim_with(&self, trim: Trim) {
        self.trim.get_or_init(|| trim);
    }

    pub(super) fn trim_crowded(&self, crowded: Crowded, now: Now) {
        let Some(trim) = self.trim.get() else { return };
        for (key, unit) in crowded {
            // Nothing waits for a trim. If it is refused, the unit's next merge brings another.
            _ = self.execute(&[&key], Access::Upkeep, now, |keys, _| trim(keys[0], &unit));
        }
    }
}
