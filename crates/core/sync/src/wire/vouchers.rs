//! Vouchers in a stream of frames. They mostly repeat what those frames say, and so cost little more than their signatures.

use std::collections::BTreeMap;

use cellmesh_crdt::{Blob, Border, Knowledge, Vector};
use cellmesh_replica::{Signature, Voucher};

use super::column::{Column, Cursor};
use super::meter::Meter;
use super::vectors::{Actors, get_span, get_vector, put_span, put_vector};
use super::{Malformed, Parcel};

/// Both ends start their list of certificates anew at this length.
const CERTIFICATES_MAX: usize = 1 << 10;
/// A cell's certificate has about 450 bytes, and a signature about 70.
const SIGNATURE_BYTES_MAX: usize = 4 << 10;

/// The frames of the batch, and the last `upto` of each stretch in the stream.
type Frames<'a> = (&'a [Parcel], &'a Knowledge);

/// What both ends remember of the vouchers so far.
#[derive(Default)]
pub(super) struct VoucherCodec {
    certificates: Vec<Blob>,
    /// What was last vouched for in each stretch.
    writes: Knowledge,
}

impl VoucherCodec {
    pub fn encode(&mut self, vouchers: &[Voucher], frames: Frames, actors: &mut Actors, out: &mut Column) {
        let by_start = BTreeMap::from_iter(frames.0.iter().map(|parcel| &parcel.frame.span.start).zip(0..));
        out.count(vouchers.len());
        for Voucher { writes, signature: Signature { certificate, bytes } } in vouchers {
            let number = self.certificates.iter().position(|known| known == certificate);
            out.count(number.map_or(0, |number| number + 1));
            if number.is_none() {
                out.put(certificate);
                self.add_certificate(certificate.clone());
            }
            out.put(bytes);
            out.count(writes.stretch_count());
            for (span, vector) in writes.iter() {
                let index = by_start.get(&span.start).copied().unwrap_or(0);
                out.count(index);
                put_span(span, &frames.0[index].frame.span, out);
                put_vector(vector, &self.references(&span.start, index, frames).each_ref(), actors, out);
                self.writes.set(span.clone(), vector.clone());
            }
        }
    }

    pub fn decode(
        &mut self,
        frames: Frames,
        actors: &mut Actors,
        input: &mut Cursor,
        meter: &mut Meter,
    ) -> Result<Vec<Voucher>, Malformed> {
        let mut vouchers = Vec::new();
        for _ in 0..input.count()? {
            let certificate = match input.count()?.checked_sub(1) {
                Some(number) => self.certificates.get(number).ok_or(Malformed("a certificate was never sent"))?.clone(),
                None => get_short(input).inspect(|certificate| self.add_certificate(certificate.clone()))?,
            };
            let (signature, mut writes) = (Signature { certificate, bytes: get_short(input)? }, Knowledge::default());
            // Checking a signature is dear, so each counts as large.
            meter.charge(SIGNATURE_BYTES_MAX)?;
            for _ in 0..input.count()? {
                meter.charge(size_of::<Parcel>())?;
                let index = input.count()?;
                let near = frames.0.get(index).ok_or(Malformed("a voucher refers to a frame that is not there"))?;
                let span = get_span(&near.frame.span, input)?;
                let vector = get_vector(&self.references(&span.start, index, frames).each_ref(), actors, input, meter)?;
                self.writes.set(span.clone(), vector.clone());
                writes.set(span, vector);
            }
            vouchers.push(Voucher { writes, signature });
        }
        Ok(vouchers)
    }

    fn references(&self, start: &Border, index: usize, (parcels, uptos): Frames) -> [Vector; 4] {
        [parcels[index].frame.upto.clone(), uptos.at(start), self.writes.at(start), Vector::default()]
    }

    fn add_certificate(&mut self, certificate: Blob) {
        if self.certificates.len() == CERTIFICATES_MAX {
            self.certificates.clear();
        }
        self.certificates.push(certificate);
    }
}

fn get_short(input: &mut Cursor) -> Result<Blob, Malformed> {
    let bytes: &[u8] = input.get()?;
    (bytes.len() <= SIGNATURE_BYTES_MAX).then(|| bytes.into()).ok_or(Malformed("a signature is too long"))
}
