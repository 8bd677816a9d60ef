// Runs in a page.

const [WIDTH, HEIGHT] = [1920, 1080];
const BIT_COUNT = 8;
const WORDS =
  `revenue margin forecast region quarter pipeline renewal headcount budget launch customer latency
  capacity migration deadline supplier contract training 12% 3.4 1,250 Q3 2027`.split(/\s+/);

/** Draws a title, eight bullets in 40 px, two footnotes in 26 px, and `number` in binary at the top. */
function drawSlide(context, number) {
  let state = 7919 * number;
  const selectWord = () => WORDS[(state = (state * 48271) % 2147483647) % WORDS.length];
  const drawText = (wordCount, size, y, prefix = "") => {
    context.font = `${size}px sans-serif`;
    context.fillText(prefix + Array.from({ length: wordCount }, selectWord).join(" "), 120, y);
  };
  context.setTransform(context.canvas.width / WIDTH, 0, 0, context.canvas.height / HEIGHT, 0, 0);
  context.fillStyle = "white";
  context.fillRect(0, 0, WIDTH, HEIGHT);
  context.fillStyle = "#123";
  for (let bit = 0; bit < BIT_COUNT; ++bit) {
    if ((number >> bit) & 1) context.fillRect((bit * WIDTH) / BIT_COUNT, 0, WIDTH / BIT_COUNT, HEIGHT / 18);
  }
  drawText(3, 72, 170, `${number}. `);
  for (let index = 0; index < 8; ++index) drawText(8, 40, 290 + 82 * index, "• ");
  for (const y of [980, 1020]) drawText(12, 26, y);
}

/** A screen that shows one slide at a time. It is captured ten times a second, or if `isStatic` once per slide. */
export class Slides {
  number = 1;

  constructor(width = WIDTH, height = HEIGHT, isStatic = false) {
    const canvas = (this.canvas = Object.assign(document.createElement("canvas"), { width, height }));
    const context = canvas.getContext("2d");
    const drawCurrentSlide = () => drawSlide(context, this.number);
    drawCurrentSlide();
    if (isStatic) this.onSlideChanged = drawCurrentSlide;
    else setInterval(drawCurrentSlide, 100);
    [this.track] = canvas.captureStream().getVideoTracks();
  }

  /** Returns the new slide's number and the time of the change. */
  showNextSlide() {
    ++this.number;
    this.onSlideChanged?.();
    return { number: this.number, unixTime: Date.now() };
  }
}

export function readSlideNumber(video) {
  const context = new OffscreenCanvas(3 * BIT_COUNT, 54).getContext("2d");
  context.drawImage(video, 0, 0, 3 * BIT_COUNT, 54);
  let number = 0;
  for (let bit = 0; bit < BIT_COUNT; ++bit)
    if (context.getImageData(3 * bit + 1, 1, 1, 1).data[1] < 128) number |= 1 << bit;
  return number;
}

/** Returns the shown picture, and its correlation with the original in the area of the bullets. */
export function measureSlide(video) {
  const [shown, original] = [0, 1].map(() =>
    Object.assign(document.createElement("canvas"), { width: WIDTH, height: HEIGHT }).getContext("2d"),
  );
  shown.drawImage(video, 0, 0, WIDTH, HEIGHT);
  drawSlide(original, readSlideNumber(video));
  const [first, second] = [shown, original].map((context) => {
    const values = context.getImageData(120, 250, 1400, 630).data.filter((_, index) => index % 4 === 1);
    const mean = values.reduce((sum, value) => sum + value, 0) / values.length;
    return Float32Array.from(values, (value) => value - mean);
  });
  const multiply = (left, right) => left.reduce((sum, value, index) => sum + value * right[index], 0);
  const correlation = multiply(first, second) / Math.sqrt(multiply(first, first) * multiply(second, second));
  return { correlation, height: video.videoHeight, image: shown.canvas.toDataURL("image/png") };
}
