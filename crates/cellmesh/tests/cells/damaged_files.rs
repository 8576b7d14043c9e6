//! Each kind of file in a dark ship's folder, with a flipped bit, a cut end, or gone.
