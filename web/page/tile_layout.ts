const ASPECT_RATIO = 16 / 9;
const GAP = 8;
const MIN_CROP_GAIN = 1.2;

export interface Rectangle {
  left: number;
  top: number;
  width: number;
  height: number;
  isCropped?: boolean;
}

/** Returns the largest equal tiles that fit in `area`, in centred rows. */
function layOutGrid(tileCount: number, area: Rectangle, aspectRatio = ASPECT_RATIO): Rectangle[] {
  let [columnCount, width] = [1, 0];
  for (let candidateCount = 1; candidateCount <= tileCount; ++candidateCount) {
    const maxHeight = (area.height + GAP) / Math.ceil(tileCount / candidateCount) - GAP;
    const candidateWidth = Math.min((area.width + GAP) / candidateCount - GAP, maxHeight * aspectRatio);
    if (candidateWidth > width) [columnCount, width] = [candidateCount, candidateWidth];
  }
  const height = width / aspectRatio;
  const rowCount = Math.ceil(tileCount / columnCount);
  return Array.from({ length: tileCount }, (_, index) => {
    const row = Math.floor(index / columnCount);
    const rowLength = Math.min(columnCount, tileCount - row * columnCount);
    const left = area.left + (area.width + GAP) / 2 + ((index % columnCount) - rowLength / 2) * (width + GAP);
    const top = area.top + (area.height + GAP) / 2 + (row - rowCount / 2) * (height + GAP);
    return { left, top, width, height };
  });
}

/** Returns a grid. On an upright screen, its tiles are cropped to squares if that enlarges the pictures. */
export function layOutCameras(tileCount: number, area: Rectangle): Rectangle[] {
  const [wide, square] = [layOutGrid(tileCount, area), layOutGrid(tileCount, area, 1)];
  const isSquareLarger = tileCount > 1 && square[0]!.height > MIN_CROP_GAIN * wide[0]!.height;
  return area.height > area.width && isSquareLarger
    ? square.map((tile) => ({ ...tile, isCropped: true }))
    : wide;
}

/** Returns one large tile, and thumbnails beside it or, on an upright screen, below it. */
export function layOutSpeaker(tileCount: number, area: Rectangle): Rectangle[] {
  if (area.width > area.height) {
    const width = Math.min(0.82 * area.width, area.height * ASPECT_RATIO);
    const strip = { ...area, left: width + GAP, width: area.width - width - GAP };
    return [...layOutGrid(1, { ...area, width }), ...layOutGrid(tileCount - 1, strip)];
  }
  const height = Math.min(area.width, area.height / 2);
  const strip = { ...area, top: height + GAP, height: area.height - height - GAP };
  return [{ ...area, height }, ...layOutGrid(tileCount - 1, strip)];
}

/** Returns one large tile, and a small one over its corner. */
export function layOutPair(area: Rectangle): Rectangle[] {
  const main = area.width > area.height ? layOutGrid(1, area)[0]! : area;
  const width = Math.max(main.width / 5, 120);
  const height = width / ASPECT_RATIO;
  return [
    main,
    { left: main.left + main.width - width - GAP, top: main.top + main.height - height - GAP, width, height },
  ];
}
