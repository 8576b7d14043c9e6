//! What some frames list, packed once for many links. It builds on no stream, but only on those frames' own headers.

use bytes::Bytes;
use cellmesh_crdt::Frame;
use serde::{Deserialize, Serialize};

use super::column::{Column, Cursor};
use super::frames::{get_contents, get_lengths, put_contents};
use super::items::Memory;
use super::meter::Meter;
use super::vectors::Actors;
use super::{Compressor, Decompressor, Effort, Malformed, Packing, Parcel};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub frame_count: usize,
    packing: Packing,
    pub bytes: Bytes,
}

impl Listing {
    /// There must be a frame.
    pub fn of(frames: &[Frame]) -> Self {
        let mut headers = Column::default();
        frames.iter().for_each(|frame| headers.put(&!frame.removals.is_empty()));
        let mut actors = Actors::for_writing(&frames[0].upto);
        let columns = put_contents(&headers, frames.iter(), false, &mut actors, &mut Memory::default());
        let (packing, bytes) = Compressor::default().pack(&columns, Effort::Usual);
        Self { frame_count: frames.len(), packing, bytes: bytes.into() }
    }

    /// Gives the first of a batch's frames their keys and removals, from one listing after another.
    pub(super) fn fill(listings: &[Self], mut parcels: &mut [Parcel]) -> Result<(), Malformed> {
        let mut meter = Meter::new(0);
        for Self { frame_count, packing, bytes } in listings {
            let listed = parcels.split_off_mut(..*frame_count).filter(|listed| !listed.is_empty());
            let listed = listed.ok_or(Malformed("a listing is for frames that are not there"))?;
            let bytes = Decompressor::default().unpack(*packing, bytes)?;
            let mut input = Cursor(&bytes);
            let lengths = get_lengths(&mut input)?;
            let have_removals = listed.iter().map(|_| input.get()).collect::<Result<_, _>>()?;
            let mut actors = Actors::for_reading(&listed[0].frame.upto);
            let state = (&mut actors, &mut Memory::default());
            get_contents((input, &[]), lengths, listed, have_removals, state, &mut meter)?;
        }
        Ok(())
    }
}
