//! The arithmetic of `INCRBYFLOAT`: Redis adds in the 80-bit `long double` of x86 and prints 17 places.
//!
//! It is done in software here, so that every cell gives the same digits on any processor.

use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, RoundingMode};
use rustc_apfloat::ieee::X87DoubleExtended;
use rustc_apfloat::{Float, Round, Status};

use super::Amount;

const TEXT_BYTES_MAX: usize = 5 * 1024 - 1;
const PLACES_PRINTED: i64 = 17;

/// A number that is not NaN.
#[derive(Clone, Copy)]
pub(crate) struct LongDouble(X87DoubleExtended);

impl LongDouble {
    /// Reads decimal or hexadecimal notation, or an infinity, as C's `strtold` does.
    pub(crate) fn parse(text: &[u8]) -> Option<Self> {
        let text = str::from_utf8(text).ok().filter(|text| text.len() <= TEXT_BYTES_MAX)?.to_ascii_lowercase();
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(&text);
        if matches!(unsigned, "inf" | "infinity") {
            return Some(Self(if text.starts_with('-') { -X87DoubleExtended::INFINITY } else { Float::INFINITY }));
        }
        let text = match unsigned.strip_prefix("0x") {
            Some(digits) if !digits.contains('p') => format!("{text}p0"),
            Some(_) => text,
            // The library also takes a few forms that C does not, such as `1e`.
            None => text.parse::<f64>().is_ok_and(|float| !float.is_nan()).then_some(text)?,
        };
        let parsed = X87DoubleExtended::from_str_r(&text, Round::NearestTiesToEven).ok()?;
        let vanished = parsed.status.contains(Status::UNDERFLOW) && parsed.value.is_zero();
        (!vanished && parsed.value.is_finite()).then_some(Self(parsed.value))
    }

    pub(crate) fn is_finite(self) -> bool {
        self.0.is_finite()
    }

    /// The sum as Redis prints it, or `None` if it is not finite.
    pub(crate) fn printed_sum(self, other: Self) -> Option<Amount> {
        let sum = (self.0 + other.0).value;
        if !sum.is_finite() {
            return None;
        }
        let mut exponent = 0;
        let precision = X87DoubleExtended::PRECISION as i32;
        let significand = BigInt::from(sum.frexp(&mut exponent).scalbn(precision).to_i128(128).value);
        let exact = match u32::try_from(precision - exponent) {
            Ok(halvings) => BigDecimal::new(significand * BigInt::from(5).pow(halvings), halvings.into()),
            Err(_) => BigDecimal::from(significand << (exponent - precision)),
        };
        Some(Amount::canonical(exact.with_scale_round(PLACES_PRINTED, RoundingMode::HalfEven)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum(left: &str, right: &str) -> Option<String> {
        let [left, right] = [left, right].map(|text| LongDouble::parse(text.as_bytes()).unwrap());
        left.printed_sum(right).map(|sum| sum.to_string())
    }

    #[test]
    fn sums_have_the_digits_that_redis_prints() {
        assert_eq!(sum("10.5", "0.1").unwrap(), "10.6");
        assert_eq!(sum("5.0e3", "0.1").unwrap(), "5000.10000000000000009");
        assert_eq!(sum("0x10", "1e30").unwrap(), "1000000000000000000024696061952");
        assert_eq!(sum("0", "-1e-30").unwrap(), "0");
        assert_eq!(sum("1", "-1").unwrap(), "0");
        assert_eq!(sum("1", "-INF"), None);
    }

    #[test]
    fn text_that_redis_refuses_is_refused() {
        for text in ["", " 1", "1 ", "nan", "1e", "1e5000", "1e-5000", "0x", "."] {
            assert!(LongDouble::parse(text.as_bytes()).is_none(), "{text}");
        }
    }
}
