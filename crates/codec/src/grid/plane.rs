//! Rows of cells with a margin, so that every cell has all its neighbours.

/// The cells of margin to the left and right of a row, and the rows of it above the first.
const MARGIN: usize = 3;
const ROWS_ABOVE: usize = 2;

/// How many neighbours come before a cell. By the compass, with north the row before, and nearest first, they are
/// w, n, nw, ne, ww, nn, nne, nnw, nww, nee, www, neee.
pub const BEFORE: usize = 12;

#[derive(Clone)]
pub struct Plane<T> {
    pub cells: Vec<T>,
    row: usize,
}

impl<T: Copy> Plane<T> {
    /// There is also a row of margin below the last.
    pub fn filled(fill: T, row: usize, rows: usize) -> Self {
        Self { cells: vec![fill; (row + 2 * MARGIN) * (ROWS_ABOVE + rows + 1)], row }
    }

    /// The distance from a cell to the one below it.
    #[inline]
    pub fn stride(&self) -> usize {
        self.row + 2 * MARGIN
    }

    /// The places of a row's cells.
    #[inline]
    pub fn span(&self, row: usize) -> std::ops::Range<usize> {
        let start = (ROWS_ABOVE + row) * self.stride() + MARGIN;
        start..start + self.row
    }

    /// Once a row is known: its last cell fills its right margin, and its first the left margin of the next row.
    pub fn extend_edges(&mut self, row: usize) {
        let span = self.span(row);
        let (first, last) = (self.cells[span.start], self.cells[span.end - 1]);
        self.cells[span.end..][..MARGIN].fill(last);
        self.cells[span.end + MARGIN..][..MARGIN].fill(first);
    }

    /// The neighbours that come before a cell, in the order of [`BEFORE`].
    #[inline(always)]
    pub fn before(&self, at: usize) -> [T; BEFORE] {
        let near =
            |back: usize| -> &[T; 7] { self.cells[at - back - MARGIN..].first_chunk().expect("a margin") };
        let (here, north, far) = (near(0), near(self.stride()), near(2 * self.stride()));
        [
            here[2], north[3], north[2], north[4], here[1], far[3], far[4], far[2], north[1], north[5],
            here[0], north[6],
        ]
    }

    /// Those that follow it: e, s, sw, se.
    #[inline(always)]
    pub fn after(&self, at: usize) -> [T; 4] {
        let south: &[T; 3] = self.cells[at + self.stride() - 1..].first_chunk().expect("a margin");
        [self.cells[at + 1], south[1], south[0], south[2]]
    }
}
