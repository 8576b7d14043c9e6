//! Numbers as Redis reads and writes them.

/// Reads an integer in its one canonical spelling: no plus sign, spaces, leading zeros or `-0`.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    let (is_negative, digits) = match text {
        b"0" => return Some(0),
        [b'-', digits @ ..] => (true, digits),
        digits => (false, digits),
    };
    if !matches!(digits.first(), Some(b'1'..=b'9')) {
        return None;
    }
    // Summed below zero, where there is room for `i64::MIN`.
    let negated = digits.iter().try_fold(0_i64, |sum, digit| {
        digit.is_ascii_digit().then_some(())?;
        sum.checked_mul(10)?.checked_sub(i64::from(digit - b'0'))
    })?;
    if is_negative { Some(negated) } else { negated.checked_neg() }
}

/// Spells a score as Redis does: the shortest digits that read back the same, with an exponent only at the extremes.
pub fn format_double(value: f64) -> String {
    const WHOLE_MAX: f64 = (i64::MAX / 2) as f64;
    if value.is_nan() {
        return "nan".to_owned();
    }
    if value != 0.0 && value.fract() == 0.0 && value.abs() <= WHOLE_MAX {
        return itoa::Buffer::new().format(value as i64).to_owned();
    }
    let scientific = format!("{value:e}");
    let Some((mantissa, Ok(exponent))) = scientific.split_once('e').map(|(left, right)| (left, right.parse::<i32>()))
    else {
        return scientific; // An infinity.
    };
    let digit_count = mantissa.bytes().filter(u8::is_ascii_digit).count() as i32;
    let last_digit_exponent = exponent - digit_count + 1;
    let is_plain = if last_digit_exponent >= 0 {
        exponent < digit_count + 7
    } else {
        last_digit_exponent > -7 || exponent.abs() < 4
    };
    if is_plain { value.to_string() } else { format!("{mantissa}e{exponent:+}") }
}
